package dev.deltaforge.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.history.Event.Began;
import dev.deltaforge.faults.history.Event.Changed;
import dev.deltaforge.faults.history.Event.Described;
import dev.deltaforge.faults.history.Event.Description;
import dev.deltaforge.faults.history.Event.Head;
import dev.deltaforge.faults.history.Event.KeptInput;
import dev.deltaforge.faults.history.Event.Latest;
import dev.deltaforge.faults.history.Event.Listed;
import dev.deltaforge.faults.history.Event.Place;
import dev.deltaforge.faults.history.Event.Read;
import dev.deltaforge.faults.history.Event.Run;
import dev.deltaforge.faults.history.Event.SetAside;
import dev.deltaforge.faults.history.Event.Table;
import dev.deltaforge.faults.history.Tally;
import dev.deltaforge.faults.oracle.Crawl;
import dev.deltaforge.faults.oracle.Json;
import dev.deltaforge.faults.oracle.Tables;
import dev.deltaforge.faults.product.Http.Answer;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Reads, which ask {@code server} anew for each request, and so for each page. */
record Reads(Calls calls, Began began, Supplier<String> server) {
  private static final long MOST_ROWS = 200_000;

  void latest(String table, String key, int pageRows) {
    String path = "/v1/tables/%s/rows?key=%s&limit=%s".formatted(table, encoded(key), pageRows);
    Answer first = calls.get(server.get(), path);
    Head head = calls.record(new Latest(first.call(), Calls.headOf(first.json()))).head();
    finish(path, first, table, key, head);
  }

  /** Reads every table, but none that is too big for the checker. */
  void whole(Description version) {
    for (String table : Tables.NAMES) {
      if (isSmall(version, table)) {
        String path =
            "/v1/tables/%s/rows?version=%s&limit=1000".formatted(table, version.head().version());
        finish(path, calls.get(server.get(), path), table, null, version.head());
      }
    }
  }

  /** Reads a table as an export does. Together its splits must have each row once. */
  void splits(Description version, String table, int splits) {
    if (!isSmall(version, table)) {
      return;
    }
    List<Answer> answers = new ArrayList<>();
    for (int split = 0; split < splits; split++) {
      String path =
          "/v1/tables/%s/splits/%s?of=%s&version=%s"
              .formatted(table, split, splits, version.head().version());
      answers.add(calls.get(server.get(), path));
    }
    List<String> rows = new ArrayList<>();
    answers.stream()
        .flatMap(answer -> answer.body().lines())
        .forEach(row -> keepIfOurs(Json.parse(row), rows));
    calls.record(
        new Read(answers.get(0).call(), table, null, List.of(version.head()), Tally.of(rows)));
  }

  /** Reads what the newest version has in quarantine, and returns each URL's fingerprint. */
  Map<String, String> quarantined() {
    JsonNode list = calls.get(server.get(), "/v1/quarantined").json();
    Map<String, String> fingerprints = new TreeMap<>();
    for (JsonNode entry : list.required("records")) {
      fingerprints.put(
          entry.requiredAt("/key/url").asText(), entry.required("fingerprint").asText());
    }
    Head head = describe(list.required("version").asLong()).head();
    calls.record(new SetAside(head, List.copyOf(fingerprints.keySet())));
    return fingerprints;
  }

  /** Reads the input of a version, as {@code export --input} does. */
  void input(Head head) {
    Answer answer =
        calls.get(server.get(), "/v1/inputs/crawl/splits/0?confirm=true&version=" + head.version());
    calls.record(
        new KeptInput(
            head,
            Tally.of(
                answer
                    .body()
                    .lines()
                    .map(Json::parse)
                    .map(Json::canonical)
                    .map(Crawl::withoutNoise)
                    .toList())));
  }

  /** Reads the whole log of batches. */
  void batches() {
    List<Place> all = new ArrayList<>();
    for (long before = Long.MAX_VALUE; before > 1; ) {
      List<Place> page =
          placesIn(calls.get(server.get(), "/v1/batches?limit=5000&before=" + before).json());
      all.addAll(page);
      before = page.stream().mapToLong(Place::inputVersion).min().orElse(0);
    }
    calls.record(new Listed(all, true));
  }

  static List<Place> placesIn(JsonNode list) {
    return list.required("batches")
        .valueStream()
        .map(
            batch ->
                new Place(batch.required("input_version").asLong(), batch.required("id").asText()))
        .toList();
  }

  void changes(String table, Head from, Head to) {
    String path =
        "/v1/tables/%s/changes?from=%s&from_id=%s&to=%s"
            .formatted(table, from.version(), from.id(), to.version());
    Answer answer = calls.get(server.get(), path);
    List<String> went = new ArrayList<>();
    List<String> came = new ArrayList<>();
    for (JsonNode change : answer.body().lines().map(Json::parse).toList()) {
      keepIfOurs(change.required("row"), change.required("op").asText().equals("+") ? came : went);
    }
    calls.record(new Changed(answer.call(), table, from, to, Tally.of(went), Tally.of(came)));
  }

  Description describe(long version) {
    Answer answer = calls.get(server.get(), "/v1/versions/" + version);
    return calls.record(new Described(answer.call(), descriptionOf(answer.json()))).description();
  }

  private static boolean isSmall(Description version, String table) {
    return version.tables().get(table).rows() <= MOST_ROWS;
  }

  private static Description descriptionOf(JsonNode version) {
    Map<String, Table> tables = new TreeMap<>();
    for (JsonNode table : version.required("tables")) {
      tables.put(
          table.required("name").asText(),
          new Table(table.required("rows").asLong(), table.required("digest").asText()));
    }
    JsonNode run = version.path("run");
    return new Description(
        Calls.headOf(version),
        version.path("job").asText().hashCode(),
        Variant.topTermsOf(version.path("job").asText()),
        version.required("batches").valueStream().map(JsonNode::asText).toList(),
        tables,
        new Run(
            run.path("mode").asText(),
            run.path("reason").asText(),
            run.at("/tasks/retried").asLong(),
            run.at("/tasks/speculated").asLong()));
  }

  private void finish(String path, Answer first, String table, String key, Head expected) {
    Set<Head> heads = new LinkedHashSet<>(List.of(expected));
    List<String> rows = new ArrayList<>();
    JsonNode page = first.json();
    while (true) {
      heads.add(Calls.headOf(page));
      page.required("rows").forEach(row -> keepIfOurs(row, rows));
      if (!page.hasNonNull("next")) {
        calls.record(new Read(first.call(), table, key, List.copyOf(heads), Tally.of(rows)));
        return;
      }
      page = calls.get(server.get(), path + "&after=" + encoded(page.get("next").asText())).json();
    }
  }

  private void keepIfOurs(JsonNode row, List<String> rows) {
    String text = Json.canonical(row);
    if (!began.shared() || text.contains(began.tag())) {
      rows.add(text);
    }
  }

  static String encoded(String text) {
    return URLEncoder.encode(text, UTF_8);
  }
}
