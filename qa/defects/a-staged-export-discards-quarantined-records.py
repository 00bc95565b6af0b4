#!/usr/bin/env python3
"""The files of `export --input` are named -without-quarantined, and as a snapshot need a confirmation. With the Java client's `stage` and `accept`, the way
for large batches, they are accepted without one, and the quarantined record is gone. The control is the same client's `submit`."""
from common import *
import socket, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
df("init", "store", "--pipeline", "J", "--partitions", "2", "--jar", build("J", 'record R(long id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", R.class, "id")), "id"); }'))
df("submit", "store", write("a.jsonl", [{"id": i} for i in range(10)]))
df("run", "store")
with socket.create_server(("127.0.0.1", 0)) as free:
    URL = f"http://127.0.0.1:{free.getsockname()[1]}"
atexit.register(subprocess.Popen([SCRIPT, "serve", "store", "--every", "off", "--port", URL.rsplit(":")[-1]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
df("quarantine", URL, "3")
df("run", URL)
df("export", URL, "--input", "in", "--out", "out")
with open("Send.java", "w") as out:
    out.write("""import dev.deltaforge.client.*; import dev.deltaforge.protocol.*; import java.nio.file.*; import java.util.*;
public class Send { public static void main(String[] a) throws Exception {
  Client client = Client.connect(a[0]); NewBatch batch = NewBatch.of("in").withKind(Submission.Kind.SNAPSHOT); List<Path> files = Files.list(Path.of("out/in")).sorted().toList();
  try { if (a[1].equals("submit")) client.submit(batch, files); else client.accept(batch, files.stream().map(file -> client.stage(batch, file)).toList()); System.out.print("accepted"); }
  catch (dev.deltaforge.errors.DeltaForgeException e) { System.out.print("refused"); } } }""")
home = os.path.dirname(SCRIPT)
send = lambda how: subprocess.run(["java", "-Xmx256m", "-cp", f"{home}/lib/core/*:{home}/dist/target/deltaforge/lib/core/*", "Send.java", URL, how], stdout=subprocess.PIPE, text=True).stdout
if send("submit") != "refused":
    broken("the control failed")
said = send("stage") or broken("the client failed")
df("run", URL)
left = len(json.load(urllib.request.urlopen(URL + "/v1/quarantined"))["records"])
verdict(left == 0, f"the unconfirmed snapshot was {said}, and {left} of 1 quarantined records are left")
