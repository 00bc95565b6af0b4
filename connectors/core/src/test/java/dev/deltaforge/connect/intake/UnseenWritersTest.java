package dev.deltaforge.connect.intake;

import static dev.deltaforge.protocol.Resume.REPLAY;
import static dev.deltaforge.protocol.SyncRequest.Consent.CHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.Inbox;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Writers that act during a listing, or that the source's process might not see. */
class UnseenWritersTest extends FolderCase {
  private final Set<String> unseen = new HashSet<>();
  private boolean writesDuringAListing;

  @Test
  void aFileThatLandsDuringAListingIsNotOvertaken() throws IOException {
    Files.createDirectory(drop.resolve("x"));
    Files.createDirectory(drop.resolve("y"));
    writesDuringAListing = true;
    synced();
    assertThat(writesDuringAListing).isFalse();
    assertThat(synced()).isEqualTo("a=2");
  }

  @Test
  void newerFilesWaitBehindOneWhoseWriterMayBeUnseen() throws IOException {
    arrive("1.jsonl", "a=1");
    arrive("2.jsonl", "a=2");
    unseen.add("1.jsonl");
    assertThat(refusal()).contains("1.jsonl may have a writer");
    assertThat(store.accepted()).isZero();

    synced(REPLAY, CHANGED);
    assertThat(published()).isEqualTo("a=2");
  }

  @Test
  void aQuietFileIsNotTakenForAFinishedOne() throws IOException {
    Files.setLastModifiedTime(
        Files.writeString(drop.resolve("a.csv"), "id,size\na,12\n"), FileTime.fromMillis(0));
    unseen.add("a.csv");
    assertThat(refusal()).contains("a.csv may have a writer", "renamed=true");
    assertThat(store.accepted()).isZero();

    setOption("renamed", "true");
    synced();
    assertThat(published()).isEqualTo("a=12");
  }

  @Override
  Storage storageOfSources() {
    return amended(Storage.class, super.storageOfSources());
  }

  private <T> T amended(Class<T> type, T real) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              try {
                return answer(method.getName(), arguments, method.invoke(real, arguments));
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  private Object answer(String method, Object[] arguments, Object real) throws IOException {
    if (method.equals("describeEach") && writesDuringAListing) {
      writesDuringAListing = false;
      write(arguments[0] + "/older.jsonl", "a=1", 1);
      write((arguments[0].equals("x") ? "y" : "x") + "/newer.jsonl", "a=2", 2);
    }
    return switch (method) {
      case "beside" -> amended(Storage.class, (Storage) real);
      case "inbox" -> ((Optional<?>) real).map(it -> amended(Inbox.class, (Inbox) it));
      case "surelyClosed" -> List.of();
      case "mayHaveUnseenWriters" ->
          ((List<?>) arguments[0]).stream().filter(unseen::contains).toList();
      default -> real;
    };
  }
}
