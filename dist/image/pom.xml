<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.deltaforge</groupId>
    <artifactId>deltaforge-dist</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>deltaforge-dist-image</artifactId>
  <description>
    The container image, made of what `mvn package` has laid out. It is no module of that build,
    since it needs a registry for its base. See docs/operations/kubernetes.md.
  </description>

  <properties>
    <jib.from.image>eclipse-temurin:17</jib.from.image>
    <jib.to.image>deltaforge:${project.version}</jib.to.image>
  </properties>

  <build>
    <plugins>
      <plugin>
        <groupId>com.google.cloud.tools</groupId>
        <artifactId>jib-maven-plugin</artifactId>
        <version>3.5.2</version>
        <configuration>
          <container>
            <appRoot>/opt/deltaforge</appRoot>
            <entrypoint>bash,/opt/deltaforge/resources/entrypoint</entrypoint>
            <!-- This is `nobody`. Hadoop, which Spark loads, refuses a user without a name. -->
            <user>65534:65534</user>
            <workingDirectory>/tmp</workingDirectory>
            <ports>8080</ports>
          </container>
          <extraDirectories>
            <paths>
              <path>
                <from>../target/deltaforge</from>
                <into>/opt/deltaforge</into>
                <includes>deltaforge,LICENSE,lib/core/*,lib/jobs/*,lib/sql/*,lib/spark/*,lib/kubernetes/*,lib/opt-*/*</includes>
              </path>
            </paths>
            <permissions>
              <permission>
                <file>/opt/deltaforge/deltaforge</file>
                <mode>755</mode>
              </permission>
            </permissions>
          </extraDirectories>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
