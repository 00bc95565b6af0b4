package dev.deltaforge.faults.passing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.product.Http;
import dev.deltaforge.faults.product.Http.Answer;
import dev.deltaforge.faults.strike.Cure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A client that follows the manual, on a network that keeps a copy of each request. A fault lasts
 * until it has turned a request away. From then on, that request must soon get a final answer.
 */
final class Requests {
  /** Twice the longest pause before a retry, and as much again for a busy machine. */
  static final Duration LONGEST_STALL = Duration.ofMinutes(2);

  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Set<Integer> TRY_AGAIN = Set.of(0, 429, 503);
  private static final Pattern WANTED = Pattern.compile("header '(DeltaForge-Up-To): (\\d+)'");

  private record Request(String method, String path, String body, List<String> headers) {}

  private final Http http = new Http(null);
  private final List<Request> copies = new ArrayList<>();
  private final List<String> servers;
  private Cure fault = Cure.NONE;
  private int turn;
  private int turnedAway;

  Requests(List<String> servers) {
    this.servers = servers;
  }

  void suffer(Cure cure) {
    fault = cure;
  }

  void cure() {
    fault.apply();
    fault = Cure.NONE;
  }

  /** Returns how many requests were turned away for a full disk. */
  int turnedAway() {
    return turnedAway;
  }

  /** Returns the final answer to a request such as {@code POST /runs}. */
  Answer send(String line, String body) {
    String[] words = line.split(" ", 2);
    var request = new Request(words[0], "/v1" + words[1], body, List.of());
    long deadlineUs = Long.MAX_VALUE;
    while (true) {
      Answer answer = deliver(request);
      if (!words[0].equals("GET") && !copies.contains(request)) {
        copies.add(request);
      }
      Matcher wanted = WANTED.matcher(answer.body());
      if (answer.status() == 409 && wanted.find()) {
        request =
            new Request(words[0], request.path(), body, List.of(wanted.group(1), wanted.group(2)));
      } else if (TRY_AGAIN.contains(answer.status())) {
        turnedAway += answer.body().contains("No space left") ? 1 : 0;
        cure();
        Clock.pause(100);
      } else {
        return answer;
      }
      deadlineUs =
          Math.min(deadlineUs, Clock.nowUs() + LONGEST_STALL.toSeconds() * Clock.SECOND_US);
      assertThat(Clock.nowUs())
          .withFailMessage("%s stalls: %s", line, answer)
          .isLessThan(deadlineUs);
    }
  }

  /** Delivers some requests again, whatever they were answered. Nobody reads these answers. */
  void sendLateCopies(Random random) {
    List<Request> late = new ArrayList<>(copies);
    Collections.shuffle(late, random);
    late.subList(0, random.nextInt(late.size() + 1)).forEach(this::deliver);
  }

  private Answer deliver(Request request) {
    return http.send(
        servers.get(turn++ % servers.size()),
        request.method(),
        request.path(),
        request.body().getBytes(UTF_8),
        TIMEOUT,
        request.headers().toArray(String[]::new));
  }
}
