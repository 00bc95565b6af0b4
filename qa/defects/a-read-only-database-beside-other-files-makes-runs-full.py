#!/usr/bin/env python3
"""A step looks values up in a read-only H2 database. H2 lists the database's folder for its own old temporary files, and the daily batch lies in that folder too.
Every run is a full one. In the control the batches lie elsewhere."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
h2 = (glob.glob(os.path.expanduser("~/.m2/repository/com/h2database/h2/*/h2-*[0-9].jar")) or broken("no H2 in the local Maven repository"))[0]


def reason(name, batches):
    url = f"jdbc:h2:{WORK}/{name}/data/rates"
    subprocess.run(["java", "-cp", h2, "org.h2.tools.Shell", "-url", url, "-user", "", "-password", "", "-sql", "create table t(v int); insert into t values(7)"], capture_output=True)
    job = build(name, """record Doc(long id, String text) {}
      static class Db { static java.sql.Connection db;
        static synchronized int rate() { try {
          if (db == null) db = ((java.sql.Driver) Class.forName("org.h2.Driver").getConstructor().newInstance()).connect("%s;ACCESS_MODE_DATA=r", new Properties());
          try (var query = db.createStatement(); var row = query.executeQuery("select v from t")) { row.next(); return row.getInt(1); }
        } catch (Exception e) { throw new IllegalStateException(e); } } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), "" + Db.rate())), "id"); }""" % url, name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--jar", h2, "--partitions", "2")
    for n in range(3):
        df("submit", name + "-store", write(f"{name}/{batches}/day{n}.jsonl", [dict(id=n, text="")]))
        said = df("run", name + "-store", "--mode", "incremental", "--json")
    return "" if "incremental run was asked" in said else said.split('"reason":"')[1].split('","')[0]


if text := reason("Control", "batches"):
    broken(text)
text = reason("Beside", "data")
verdict(text, f"the third run is a full one: {text}" if text else "the third run is incremental")
