#!/usr/bin/env python3
"""A job loads its lists of blocked hosts from a folder in its own jar, with Spring or ClassGraph. Neither finds a
file under the job's class loader, and nothing is refused, so the blocked hosts are published. The control names each
file."""
from changing_a_job_lib import add_resources, libraries, plain_java, publish
from common import broken, build, verdict

LIBRARIES = libraries(
    "org.springframework:spring-core:6.1.10",
    "org.springframework:spring-jcl:6.1.10",
    "io.github.classgraph:classgraph:4.8.174",
)
JARS = [
    build(
        "Allowed",
        """
  record Page(String host) {}

  static Set<String> blocked(String how) {
    Set<String> hosts = new TreeSet<>();
    try {
      if (how.equals("spring")) {
        for (var list : new org.springframework.core.io.support.PathMatchingResourcePatternResolver().getResources("classpath*:blocked/*.txt"))
          hosts.add(new String(list.getContentAsByteArray()));
      } else if (how.equals("classgraph")) {
        try (var scan = new io.github.classgraph.ClassGraph().acceptPaths("blocked").scan()) {
          for (var list : scan.getResourcesWithExtension("txt")) hosts.add(list.getContentAsString());
        }
      } else {
        for (String name : List.of("spam", "malware"))
          hosts.add(new String(Allowed.class.getResourceAsStream("/blocked/" + name + ".txt").readAllBytes()));
      }
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
    return hosts;
  }

  public static void main(String[] args) { System.out.println(blocked(args[0])); }

  public void define(Pipeline p) {
    Set<String> blocked = blocked(p.parameters().string("how"));
    p.output("allowed", p.input(Input.of("pages", Page.class, "host")).filter(page -> !blocked.contains(page.host())), "host");
  }""",  # noqa: E501
        libraries=LIBRARIES,
    ),
    *LIBRARIES,
]
add_resources("job.jar", {"blocked/spam.txt": "spam.example", "blocked/malware.txt": "malware.example"})
RIGHT = [{"host": "good.example"}]


def allowed(how):
    if plain_java("Allowed", JARS, how) != "[malware.example, spam.example]":
        broken(how, "does not find the lists in plain Java")
    return publish(
        how,
        "Allowed",
        JARS,
        RIGHT + [{"host": "spam.example"}, {"host": "malware.example"}],
        "allowed",
        f"--param=how={how}",
    )


if (control := allowed("names")) != RIGHT:
    broken("the control gave", control)
wrong = {how: got for how in ("spring", "classgraph") if (got := allowed(how)) != RIGHT}
verdict(wrong, f"tables with blocked hosts, by the library that scans the jar: {wrong}")
