#!/usr/bin/env python3
"""Eight runs on one server build a table with a scratch disk of 64 MB. `verify` then runs out of that disk. It must
name the way out, which must work beside the server. The control verifies the first version. About 25 s."""
from common import attempt, broken, build, df, small_disk, verdict
from sources_lib import http, serve

jar = build(
    "Wide",
    """public record Doc(long id) {}
  public record Row(String key, long id) {}
  public void define(Pipeline p) {
    p.output("rows", p.input(Input.of("docs", Doc.class, "id")).flatMap(Row.class, (doc, out) -> {
      var random = new Random(doc.id());
      byte[] key = new byte[60];
      for (int i = 0; i < 1000; i++) {
        random.nextBytes(key);
        out.accept(new Row(Base64.getEncoder().encodeToString(key), doc.id()));
      }
    }), "key");
  }""",
)
df("init", "store", "--pipeline", "Wide", "--jar", jar, "--partitions", "4")
url = serve(
    "store", 8080, "--every", "off", java_options=f"-Xmx256m -Djava.io.tmpdir={small_disk('scratch', '64m')}"
).url


def verify(version):
    return http("POST", f"{url}/v1/versions/{version}/verifications", timeout=150)


for number in range(1, 9):
    http(
        "PUT",
        f"{url}/v1/inputs/docs/batches/{number}",
        b"".join(b'{"id": %d}\n' % (1000 * number + i) for i in range(300)),
    )
    if (ran := http("POST", f"{url}/v1/runs?mode=incremental"))[0] != 200:
        broken(ran)
if (control := verify(1))[0] != 200:
    broken(control)
status, answer = verify(8)
larger = attempt("verify", "store", "--scratch", small_disk("large", "1g"))
verdict(
    larger.returncode or (status != 200 and "--scratch" not in str(answer)),
    f"verify answers {status}: {str(answer)[:300]}; with --scratch: {larger.stderr[-300:]}",
)
