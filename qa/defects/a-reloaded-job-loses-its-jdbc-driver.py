#!/usr/bin/env python3
"""A job looks names up through JDBC, on first use, with its driver in its jars. One poison record makes the process load the job afresh. DriverManager
then knows only the old classes' driver, so the first look-up in each new copy fails, and sound records are quarantined or published as failures."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=3"


def jar(path, sources, classpath=(), resources={}):
    """Compiles {"a/b/Name": source} into a jar."""
    folder, home = tempfile.mkdtemp(dir=WORK), os.path.dirname(SCRIPT)
    api = [it for lib in ("lib", "dist/target/deltaforge/lib") for it in glob.glob(f"{home}/{lib}/core/deltaforge-api-*.jar")]
    imports = "import dev.deltaforge.api.*; import dev.deltaforge.api.input.*; import java.util.*; import java.nio.file.*;"
    files = {f"src/{name}.java": f"package {os.path.dirname(name).replace('/', '.')}; {imports} {text}" for name, text in sources.items()}
    files.update({f"classes/{name}": text for name, text in resources.items()})
    for name, text in files.items():
        os.makedirs(os.path.dirname(f"{folder}/{name}"), exist_ok=True)
        with open(f"{folder}/{name}", "w") as out:
            out.write(text)
    for command in (["javac", "-g", "-cp", ":".join([*api, *classpath]), "-d", f"{folder}/classes", *(f"{folder}/src/{name}.java" for name in sources)],
                    ["jar", "cf", path, "-C", f"{folder}/classes", "."]):
        if subprocess.run(command).returncode:
            broken(command)
    return path


def said(done):
    return f"exit {done.returncode}: " + " ".join(done.stderr.split())[-500:]


LIB = jar("driver.jar", {"org/db/Driver": """import java.sql.*; public class Driver implements java.sql.Driver {
  static { try { DriverManager.registerDriver(new Driver()); } catch (SQLException e) { throw new IllegalStateException(e); } }
  public boolean acceptsURL(String url) { return url.startsWith("jdbc:tiny:"); }
  public Connection connect(String url, Properties p) { return !acceptsURL(url) ? null : (Connection) java.lang.reflect.Proxy.newProxyInstance(
      Driver.class.getClassLoader(), new Class<?>[] {Connection.class}, (o, m, a) -> m.getName().equals("nativeSQL") ? "name of " + a[0] : null); }
  public DriverPropertyInfo[] getPropertyInfo(String u, Properties p) { return new DriverPropertyInfo[0]; }
  public int getMajorVersion() { return 1; } public int getMinorVersion() { return 0; } public boolean jdbcCompliant() { return false; }
  public java.util.logging.Logger getParentLogger() { return null; } }"""}, resources={"META-INF/services/java.sql.Driver": "org.db.Driver\n"})
JOB = jar("job.jar", {"com/acme/Names": """import java.sql.*; public class Names implements Job {
  record Doc(long id, String text) {}
  static Connection db;
  static synchronized Doc named(Doc d) {
    try { if (db == null) db = DriverManager.getConnection("jdbc:tiny:names"); return new Doc(d.id(), db.nativeSQL(d.text())); }
    catch (SQLException e) { throw new IllegalStateException(e); } }
  public void define(Pipeline p) {
    var docs = p.input(Input.of("docs", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), "" + Integer.parseInt(d.text())));
    if (MODE) {
      Tried<Doc, Doc> tried = docs.tryMap(Doc.class, Names::named);
      p.output("names", tried.results(), "id");
      p.output("failed", tried.failures(Doc.class, (d, thrown) -> new Doc(d.id(), thrown)), "id");
    } else p.output("names", docs.map(Doc.class, Names::named), "id");
  }
  static final boolean MODE = true; }"""})
SOURCE_TEXT = open(glob.glob(f"{WORK}/*/src/com/acme/Names.java")[0]).read().split("java.nio.file.*;", 1)[1]
PLAIN = jar("plain.jar", {"com/acme/Names": SOURCE_TEXT.replace("MODE = true", "MODE = false")})


def trial(job, poison):
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "com.acme.Names", "--jar", job, "--jar", LIB, "--partitions", "2")
    df("submit", store, write("a.jsonl", [dict(id=n, text="x" if poison and n == 20 else str(n)) for n in range(40 if poison else 39)]))
    done = attempt("run", store, "--on-poison", "quarantine", timeout=300)
    return store, done


harms = []
for how, job in (("tryMap", JOB), ("map", PLAIN)):
    store, done = trial(job, False)
    if done.returncode or len(rows(store, "names")) != 39:
        broken("control: without a poison record", said(done))
    store, done = trial(job, True)
    if done.returncode:
        harms.append(f"{how}: the run fails, {said(done)}")
    elif len(rows(store, "names")) != 39:
        harms.append(f"{how}: {len(rows(store, 'names'))} of 39 sound records were published" + (f", and the failures {rows(store, 'failed')}" if job == JOB else ""))
verdict(bool(harms), "; ".join(harms) or "only the poison record is missing")
