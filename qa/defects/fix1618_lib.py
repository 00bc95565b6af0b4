"""What this tester's scripts share."""
import subprocess

from common import broken, verdict
from user_trial_lib import copy_job
from sinks_lib import OpenSearch, new_store, publish, sync, test_classes

LOWERCASE = """import java.util.*; import org.opensearch.ingest.*; import org.opensearch.plugins.*;
public class Lower extends Plugin implements IngestPlugin {
  public Map<String, Processor.Factory> getProcessors(Processor.Parameters unused) {
    return Map.of("lowercase", (all, tag, description, config) -> {
      String field = (String) config.remove("field");
      return new AbstractProcessor(tag, description) {
        public String getType() { return "lowercase"; }
        public IngestDocument execute(IngestDocument it) {
          it.setFieldValue(field, it.getFieldValue(field, String.class).toLowerCase(Locale.ROOT));
          return it;
        } }; }); } }"""


class IngestingSearch(OpenSearch):
    """Maven Central lacks the module ingest-common, so this has a stand-in for its processor `lowercase`."""

    def start(self):
        with open("Search.java") as source:
            text = source.read().replace("Netty4Plugin.class", "Netty4Plugin.class, Lower.class")
        for name, code in (("Search", text), ("Lower", LOWERCASE)):
            with open(f"{name}.java", "w") as out:
                out.write(code)
        command = ["javac", "-proc:none", "-nowarn", "-cp", test_classes(), "-d", "search", "Search.java", "Lower.java"]
        if subprocess.run(command).returncode:
            broken("cannot compile the processor")
        super().start()


def judge_template(control, settings):
    """Loads two rows under an index template with the control's settings, and then with the others."""
    copy_job()
    search = IngestingSearch()
    search.call("PUT", "/_ingest/pipeline/lower", {"processors": [{"lowercase": {"field": "v"}}]})

    def trial(name, wanted):
        template = dict(index_patterns=[f"{name}_t.*"], template={"settings": wanted})
        search.call("PUT", f"/_index_template/{name}", template)
        new_store(name, "Copy", search.url, "--option", f"prefix={name}_")
        publish(name, [dict(k="a", v="X"), dict(k="b", v="Y")])
        return sync(name) or sorted(it["_id"] for it in search.call("GET", f"/{name}_t/_search")["hits"]["hits"])

    if (found := trial("control", control)) != ["a", "b"]:
        broken("the control gave", found)
    found = trial("store", settings)
    verdict(found != ["a", "b"], f"under a template with {settings}, the load gave: {found}")
