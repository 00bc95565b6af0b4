#!/usr/bin/env python3
"""The guard gives a job the class path "", which Saxon takes for the working folder, and is then refused for looking
at it. Lucene 8 asks which disk the scratch folder is on, and is refused because the JDK looks at the folder's
parent. Neither job reads any file of the machine. The controls use the JDK's XSLT, and an index in memory."""
from changing_a_job_lib import libraries, plain_java, publish
from common import broken, build, verdict

LIBRARIES = libraries(
    "net.sf.saxon:Saxon-HE:12.4", "org.xmlresolver:xmlresolver:5.2.2", "org.apache.lucene:lucene-core:8.11.2"
)
JARS = [
    build(
        "Uses",
        """
  record Way(String name) {}
  record Result(String name, String text) {}

  static String transform(javax.xml.transform.TransformerFactory factory) throws Exception {
    var out = new java.io.StringWriter();
    factory.newTransformer().transform(new javax.xml.transform.stream.StreamSource(new java.io.StringReader("<a/>")), new javax.xml.transform.stream.StreamResult(out));
    return out.toString();
  }

  static String index(org.apache.lucene.store.Directory folder) throws Exception {
    try (var writer = new org.apache.lucene.index.IndexWriter(folder, new org.apache.lucene.index.IndexWriterConfig())) {
      writer.addDocument(new org.apache.lucene.document.Document());
      writer.commit();
      return "documents: " + writer.getDocStats().numDocs;
    }
  }

  static String use(String way) {
    try {
      return switch (way) {
        case "jdk" -> transform(javax.xml.transform.TransformerFactory.newDefaultInstance());
        case "saxon" -> transform(new net.sf.saxon.TransformerFactoryImpl());
        case "memory" -> index(new org.apache.lucene.store.ByteBuffersDirectory());
        default -> index(org.apache.lucene.store.FSDirectory.open(java.nio.file.Files.createTempDirectory("index")));
      };
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) { System.out.println(use(args[0])); }

  public void define(Pipeline p) {
    p.output("results", p.input(Input.of("ways", Way.class, "name")).map(Result.class, way -> new Result(way.name(), use(way.name()))), "name");
  }""",  # noqa: E501
        libraries=LIBRARIES,
    ),
    *LIBRARIES,
]


def differences(*ways):
    return [
        f"{way}: {str(got)[:300]}"
        for way in ways
        if (got := publish(way, "Uses", JARS, [{"name": way}], "results"))
        != [{"name": way, "text": plain_java("Uses", JARS, way)}]
    ]


if control := differences("jdk", "memory"):
    broken("the control gave", control)
found = differences("saxon", "lucene")
verdict(found, "; ".join(found) or "Saxon and Lucene 8 work as in plain Java")
