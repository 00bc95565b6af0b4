"""What the scripts on slices share."""
import os

from common import attempt, build, df, write
from journal_leads_lib import small_disk

# Each record shuffles 90 kB.
WIDE = """p.output("rows", docs.flatMap(Row.class, (doc, out) -> {
      var random = new Random(doc.id());
      byte[] key = new byte[60];
      for (int i = 0; i < 1000; i++) {
        random.nextBytes(key);
        out.accept(new Row(Base64.getEncoder().encodeToString(key), doc.id()));
      }
    }), "key");"""


def wide_store(store, fields, more, records):
    jar = build(
        "Wide",
        f"""public record Doc({fields}) {{}} public record Row(String key, long id) {{}}
        public void define(Pipeline p) {{ var docs = p.input(Input.of("docs", Doc.class, "id")); {WIDE} {more} }}""",
        f"{store}.jar",
    )
    df("init", store, "--pipeline", "Wide", "--jar", jar, "--partitions", "4")
    df("submit", store, write(f"{store}.jsonl", records))
    df("run", store)


def scratch(name, size):
    """Returns the environment of a command with a scratch disk of that size."""
    options = f"{os.environ['DELTAFORGE_JAVA_OPTS']} -Xmx256m -Djava.io.tmpdir={small_disk(name, size)}"
    return dict(os.environ, DELTAFORGE_JAVA_OPTS=options)


def told(*args, **options):
    done = attempt(*args, **options)
    return done.returncode, " ".join((done.stdout + done.stderr).split())
