#!/usr/bin/env python3
"""A library lifts the JDK's limit on XML entities by the property entityExpansionLimit, as RDF and OWL parsers do. The setting now stays in the job's own
copy of the properties, which the JDK does not read, and the job is not refused. So sound records are published as failures."""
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


LIB = jar("lib.jar", {"org/rdf/Reader": """public class Reader {
  static { System.setProperty("entityExpansionLimit", "10000000"); }
  public static String length(String xml) { try { return "" + javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder()
      .parse(new org.xml.sax.InputSource(new java.io.StringReader(xml))).getDocumentElement().getTextContent().length(); }
    catch (Exception e) { throw new IllegalArgumentException(e); } }
  public static void main(String[] file) throws Exception { System.out.print(length(Files.readString(Path.of(file[0])))); } }"""})
JOB = jar("job.jar", {"com/acme/Sizes": """public class Sizes implements Job {
  record Doc(long id, String text) {}
  public void define(Pipeline p) {
    Tried<Doc, Doc> tried = p.input(Input.of("docs", Doc.class, "id")).tryMap(Doc.class, d -> new Doc(d.id(), org.rdf.Reader.length(d.text())));
    p.output("sizes", tried.results(), "id");
    p.output("failed", tried.failures(Doc.class, (d, thrown) -> new Doc(d.id(), thrown)), "id"); } }"""}, [LIB])
xml = lambda n: '<!DOCTYPE r [<!ENTITY e "x">]><r>' + "&e;" * n + "</r>"
open("big.xml", "w").write(xml(70000))
if subprocess.run(["java", "-cp", LIB, "org.rdf.Reader", "big.xml"], capture_output=True, text=True).stdout != "70000":
    broken("control: plain Java cannot read the document")
for step in (("init", "store", "--pipeline", "com.acme.Sizes", "--jar", JOB, "--jar", LIB, "--partitions", "2"),
             ("submit", "store", write("a.jsonl", [dict(id=1, text=xml(5)), dict(id=2, text=xml(70000))])), ("run", "store")):
    done = attempt(*step)
    if done.returncode:
        verdict(False, "refused: " + said(done)) if "entityExpansionLimit" in done.stderr else broken(said(done))
failed = rows("store", "failed")
verdict(bool(failed), f"plain Java reads both documents; published {rows('store', 'sizes')} and the failures {failed}")
