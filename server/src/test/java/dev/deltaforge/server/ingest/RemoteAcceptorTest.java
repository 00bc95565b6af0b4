package dev.deltaforge.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Acceptor;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemoteAcceptorTest {
  /** Each server is named after the way in which it fails. */
  @ParameterizedTest
  @CsvSource({
    "BAD_INPUT UNAVAILABLE, true",
    "OVERLOADED, false",
    "UNAVAILABLE, false",
    "UNAVAILABLE BAD_INPUT, false",
    "UNAVAILABLE OVERLOADED, false",
    "UNAVAILABLE ID_REUSED, false"
  })
  void aFileStaysWhileAnyServerMayYetCommitIt(String servers, boolean mayGo) {
    DeltaForgeException failure =
        catchThrowableOfType(
            DeltaForgeException.class,
            () ->
                RemoteAcceptor.firstAnswer(
                    List.of(servers.split(" ")),
                    server -> {
                      ErrorCode code = ErrorCode.valueOf(server);
                      throw code.blame() == ErrorCode.Blame.CALLER
                          ? new BatchRefusedException(code, server)
                          : new DeltaForgeException(code, server);
                    }));

    assertThat(Acceptor.rulesOut(failure)).isEqualTo(mayGo);
  }
}
