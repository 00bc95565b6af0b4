package dev.deltaforge.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;

/**
 * One module's {@code *IT} classes, or its other tests, with the settings that its POM gives
 * Failsafe or Surefire. So a test gets the same options here as under {@code mvn verify}.
 *
 * @param serial whether the POM runs its classes one at a time, as it does if they start clusters
 * @param group the tag that a test must have, or the empty string
 * @param excludedArtifacts the folders in Maven's repository of jars that stay off the class path
 */
record Suite(
    Path module,
    boolean integration,
    boolean serial,
    List<String> jvmOptions,
    String group,
    List<String> excludedArtifacts) {
  private static final XPath XPATH = XPathFactory.newInstance().newXPath();

  /** Reads what {@code mvn help:effective-pom} wrote. */
  static List<Suite> readAll(Path effectivePom) throws Exception {
    Node pom =
        DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(effectivePom.toFile());
    List<Suite> suites = new ArrayList<>();
    for (Node build : nodes("/projects/project/build", pom)) {
      if (Files.isDirectory(Path.of(XPATH.evaluate("testSourceDirectory", build)))) {
        suites.add(read(build, "surefire"));
        suites.add(read(build, "failsafe"));
      }
    }
    return suites;
  }

  private static Suite read(Node build, String plugin) throws XPathExpressionException {
    Path module = Path.of(XPATH.evaluate("directory", build)).getParent();
    List<String> options = new ArrayList<>(List.of("-ea"));
    List<String> excluded = new ArrayList<>();
    String group = "";
    boolean serial = true;
    String settings = "(.//plugin[artifactId='maven-%s-plugin'])[last()]/configuration/*";
    for (Node setting : nodes(settings.formatted(plugin), build)) {
      String text = setting.getTextContent().strip();
      switch (setting.getNodeName()) {
        // A space inside a path does not start another option.
        case "argLine" -> options.addAll(List.of(text.split("\\s+(?=[-@])")));
        case "groups" -> group = text;
        case "classpathDependencyExcludes" -> {
          for (String artifact : text.split("[\\s,]+")) {
            String[] names = artifact.split(":");
            excluded.add("/" + names[0].replace('.', '/') + "/" + names[1] + "/");
          }
        }
        case "systemPropertyVariables" -> {
          for (Node property : nodes("*", setting)) {
            options.add("-D" + property.getNodeName() + "=" + property.getTextContent());
          }
        }
        case "forkCount" -> serial = text.equals("1");
        default ->
            throw new IllegalArgumentException(
                "qa/test does not know the setting %s of %s in %s. Add it to the class Suite."
                    .formatted(setting.getNodeName(), plugin, module));
      }
    }
    options.replaceAll(option -> option.replace("${settings.localRepository}", localRepository()));
    return new Suite(module, plugin.equals("failsafe"), serial, options, group, excluded);
  }

  /** The effective POM leaves this one unresolved. It is where Maven has put JUnit's launcher. */
  private static String localRepository() {
    return System.getProperty("java.class.path")
        .replaceFirst(".*:([^:]*)/org/junit/platform/junit-platform-launcher/.*", "$1");
  }

  private static List<Node> nodes(String path, Node parent) throws XPathExpressionException {
    NodeList nodes = (NodeList) XPATH.evaluate(path, parent, XPathConstants.NODESET);
    return IntStream.range(0, nodes.getLength()).mapToObj(nodes::item).toList();
  }

  /** Fails if a test's source file gave no test, since JUnit passes over what it cannot load. */
  void requireAllClasses(List<TestMethod> found) throws IOException {
    Path sources = module.resolve("src/test/java");
    Set<Path> covered = new HashSet<>();
    found.forEach(
        method -> covered.add(sources.resolve(method.className().replace('.', '/') + ".java")));
    try (Stream<Path> files = Files.walk(sources)) {
      for (Path file : files.filter(each -> !covered.contains(each)).toList()) {
        String name = file.getFileName().toString();
        if (name.matches(".*(Test|IT)\\.java")
            && !Files.readString(file).contains("abstract class " + name.replace(".java", ""))) {
          throw new IllegalArgumentException("JUnit found no test in " + file);
        }
      }
    }
  }

  Suite withOptions(String... more) {
    List<String> all = Stream.concat(jvmOptions.stream(), Stream.of(more)).toList();
    return new Suite(module, integration, serial, all, group, excludedArtifacts);
  }

  boolean includes(TestMethod method) {
    return method.className().endsWith("IT") == integration
        && (group.isEmpty() || method.tags().contains(group));
  }
}
