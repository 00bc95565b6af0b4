#!/usr/bin/env python3
"""A loop makes a costly map for each language, all under one name and label. JobDriver gives the French table the
German answers, and JobCheck passes the job. `init` refuses it. The kit also passes a map without a label, which
`init` refuses. In the control each map has a label of its own."""
from common import broken, verdict
from platforms_lib import with_test_kit

seen = with_test_kit(
    """
  public record Text(String id, String text) {}
  static void define(Pipeline p, boolean ownLabels) {
    Rows<Text> texts = p.input(Input.of("texts", Text.class, "id"));
    for (String language : List.of("de", "fr")) {
      var translate = CostlyMap.of("translate", String.class, String.class, text -> language + ":" + text).version(ownLabels ? language : "1");
      p.output(language, texts.costlyMap(translate, Text::text, Text.class, (row, answer) -> new Text(row.id(), answer)), "id");
    }
  }
  public static class Sound implements Job { public void define(Pipeline p) { Main.define(p, true); } }
  public static class Twins implements Job { public void define(Pipeline p) { Main.define(p, false); } }
  static void test(String name, Job job) {
    show(name + " check", () -> JobCheck.of(job).trials(4).run());
    show(name + " driver", () -> {
      try (JobDriver driver = JobDriver.of(job)) {
        driver.submit("texts", List.of(Change.upsert(new Text("1", "hello"))));
        driver.run();
        System.out.println(name + " rows=" + driver.rows("de", Text.class).get(0).text() + " " + driver.rows("fr", Text.class).get(0).text());
      }
    });
  }
  public static void main(String[] none) { test("control", new Sound()); test("twins", new Twins()); }
"""  # noqa: E501
)
print(seen)
RIGHT = "de:hello fr:hello"
(seen["control check"], seen.get("control rows")) == ("passed", RIGHT) or broken("the control failed")
got = seen.get("twins rows", RIGHT)
verdict(got != RIGHT, f"the tables de and fr hold '{seen.get('twins rows')}', and JobCheck says: {seen['twins check']}")
