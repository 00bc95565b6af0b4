package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.submit;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.StoreIdentity;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store is known by its identity, and not by its path. */
class IdentityTest {
  @TempDir Path folder;
  private Store store;

  @BeforeEach
  void makeStore() {
    store = Store.create(at("store"), 1);
    advance(store, "monday", 1);
  }

  @Test
  void eachKindOfCopyHasItsOwnIdentityBeforeAndAfterItPublishes() throws Exception {
    store.copyTo(at("backup"));
    shell("cp -a store copy && cp -a store twin && cp -al store linked");
    List<String> names = List.of("store", "backup", "copy", "twin", "linked");
    List<StoreIdentity> before = names.stream().map(it -> open(it).identity()).toList();

    names.forEach(name -> advance(open(name), "tuesday", 1));

    assertThat(before).doesNotHaveDuplicates().startsWith(store.identity());
    assertThat(names.stream().limit(4).map(it -> open(it).identity()))
        .isEqualTo(before.subList(0, 4));
  }

  @Test
  void newPermissionsKeepTheIdentityAndTheOperatorsTouchChangesIt() throws Exception {
    shell("sleep 0.1 && chmod -R g+w store");
    advance(open("store"), "tuesday", 1);
    assertThat(open("store").identity()).isEqualTo(store.identity());

    shell("sleep 0.1 && touch store/logs/original-*");
    assertThat(open("store").identity()).isNotEqualTo(store.identity());
  }

  @Test
  void aProcessOfADeletedStoreLeavesTheNewOneAtItsPathAlone() throws Exception {
    store.clean(1);
    shell("rm -r store");
    advance(Store.create(at("store"), 1), "new", 1);

    assertStopped(store::peekHead);
    assertStopped(() -> submit(store, "late"));
    assertStopped(() -> store.clean(1));
    assertThat(wordsOf(open("store"), 1)).hasSize(1);
  }

  @Test
  void aRunThatOutlastsItsStorePublishesNothingInTheNext() throws Exception {
    advance(Store.create(at("next"), 1), "new", 1);
    var base = store.head();
    var state = store.state(1);
    Draft draft = store.draft(base);
    shell("mv store gone && mv next store");

    assertStopped(() -> draft.commit(Fixtures.after(base, List.of()), state, List.of()));
    assertThat(open("store").head().number()).isEqualTo(1);
  }

  @Test
  void aProcessStopsAtAnotherHistoryOfItsOwnStore() throws Exception {
    shell("cp -a store snapshot && rm snapshot/logs/original-*");
    submit(store, "tuesday");
    shell("mv store lost && mv snapshot store");
    submit(open("store"), "other");

    assertStopped(() -> submit(store, "tuesday"));
  }

  @Test
  void aBackupJumpsBeyondAJumpThatItsOriginalHasNotUsed() {
    Clock fast = Clock.offset(Clock.systemUTC(), Duration.ofHours(1));
    Store.open(at("store"), fast).copyTo(at("second"));
    advance(open("second"), "tuesday", 1);
    long head = open("second").copyTo(at("third")).number();
    open("third").copyTo(at("fourth"));

    assertThat(open("fourth").numberAfter(head))
        .isGreaterThan(open("third").numberAfter(head) + 900_000);
  }

  private static void assertStopped(ThrowingCallable call) {
    assertThatThrownBy(call).hasMessageContaining("has stopped using");
  }

  private void shell(String command) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", command).directory(folder.toFile()).start().waitFor())
        .isZero();
  }

  private Store open(String name) {
    return Store.open(at(name));
  }

  private LocalStorage at(String name) {
    return new LocalStorage(folder.resolve(name));
  }
}
