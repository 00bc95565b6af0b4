<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.deltaforge</groupId>
    <artifactId>deltaforge</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>deltaforge-cli</artifactId>
  <description>The command line.</description>

  <properties>
    <!-- These start one small process at a time, and no cluster. -->
    <it.forks>3</it.forks>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-lifecycle</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-corpus</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-launcher</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-server</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-examples</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
