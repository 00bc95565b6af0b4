"""Jobs that outgrow a small heap or scratch disk."""
import json
import os

from common import SMALL, WORK, attempt, build, df, small_disk, use_java, write

use_java(f"-Xmx700m {SMALL} -Djava.io.tmpdir={WORK}")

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


def publish(store, job, records, tables, *flags, java):
    """Runs a class of job.jar on one batch. Returns each table's rows in order, or the run's failure as a string."""
    use_java("-Xmx1g -XX:ActiveProcessorCount=2")
    df("init", store, "--pipeline", job, "--jar", "job.jar", "--partitions", "4", *flags)
    df("submit", store, write(f"{store}.jsonl", records))
    done = attempt("run", store, env=dict(os.environ, DELTAFORGE_JAVA_OPTS=f"{java} -XX:ActiveProcessorCount=2"))
    if done.returncode:
        return done.stderr[max(0, done.stderr.rfind("deltaforge:")):]
    return {table: sorted(map(json.loads, df("get", store, table).splitlines()), key=json.dumps) for table in tables}
