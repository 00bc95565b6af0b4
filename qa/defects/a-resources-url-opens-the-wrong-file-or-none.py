#!/usr/bin/env python3
"""A resource's URL has a handler that ignores the URL. So `new URL(index, "part.txt")` silently reads the index
again. And the URL's text cannot be opened, so the JDK cannot load an XML schema from the job's jar. The control asks
the class loader for each stream."""
from common import broken, build, verdict
from changing_a_job_lib import add_resources, plain_java, publish

build(
    "Reads",
    """
  record Way(String name) {}
  record Result(String name, String text) {}

  static String text(java.io.InputStream in) throws Exception { return new String(in.readAllBytes()); }

  static String read(String way) {
    try {
      java.net.URL index = Reads.class.getResource("/lists/index.txt");
      var schemas = javax.xml.validation.SchemaFactory.newDefaultInstance();
      return switch (way) {
        case "list-by-stream" -> text(Reads.class.getResourceAsStream("/lists/" + text(index.openStream())));
        case "list-by-url" -> text(new java.net.URL(index, text(index.openStream())).openStream());
        case "schema-by-stream" -> "loaded " + (schemas.newSchema(new javax.xml.transform.stream.StreamSource(Reads.class.getResourceAsStream("/feed.xsd"))) != null);
        default -> "loaded " + (schemas.newSchema(Reads.class.getResource("/feed.xsd")) != null);
      };
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) { System.out.println(read(args[0])); }

  public void define(Pipeline p) {
    p.output("results", p.input(Input.of("ways", Way.class, "name")).map(Result.class, way -> new Result(way.name(), read(way.name()))), "name");
  }""",  # noqa: E501
)
add_resources(
    "job.jar",
    {
        "lists/index.txt": "stop-words.txt",
        "lists/stop-words.txt": "a an the",
        "feed.xsd": '<schema xmlns="http://www.w3.org/2001/XMLSchema"><element name="feed"/></schema>',
    },
)


def differences(*ways):
    found = []
    for way in ways:
        right, got = plain_java("Reads", ["job.jar"], way), publish(
            way, "Reads", ["job.jar"], [{"name": way}], "results"
        )
        if got != [{"name": way, "text": right}]:
            found.append(f"{way} gives '{right}' in plain Java, but in the job {str(got)[:260]}")
    return found


if control := differences("list-by-stream", "schema-by-stream"):
    broken("the control gave", control)
found = differences("list-by-url", "schema-by-url")
verdict(found, "; ".join(found) or "the URLs of a job's resources work as in plain Java")
