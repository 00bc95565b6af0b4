#!/usr/bin/env python3
"""define() loads a library's model from a file into a static field. The model's class also has a default number of threads, from availableProcessors().
The file is edited, and the next run mixes old and new rows with no warning. The control's default is the number 4."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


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


def trial(name, threads):
    words = f"{WORK}/{name}.txt"
    library = jar(f"{WORK}/{name}-lib.jar", {"org/nlp/Model": """public class Model { private final String word;
      public Model(Path file) { try { word = Files.readString(file); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      public String predict() { return word; }
      public static int defaultThreads() { return %s; } }""" % threads})
    job = jar(f"{WORK}/{name}.jar", {"com/acme/Mine": """public class Mine implements Job { record Page(long id, String text) {} static org.nlp.Model model;
      public void define(Pipeline p) { model = new org.nlp.Model(Path.of("%s"));
        p.output("out", p.input(Input.of("in", Page.class, "id")).map(Page.class, x -> new Page(x.id(), model.predict())), "id"); } }""" % words}, [library])
    for n, word in enumerate(["old", "new"]):
        with open(words, "w") as out:
            out.write(word)
        if n == 0:
            df("init", name, "--pipeline", "com.acme.Mine", "--jar", job, "--jar", library, "--partitions", "1")
        df("submit", name, write("a.jsonl", [dict(id=n, text="")]))
        attempt("run", name, "--mode", "incremental")
    return [row["text"] for row in rows(name, "out")]


if trial("control", "4") != ["new", "new"]:
    broken("the control")
got = trial("store", "Runtime.getRuntime().availableProcessors()")
verdict(len(set(got)) > 1, f"the file says 'new', and the rows are {got}")
