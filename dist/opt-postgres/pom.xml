<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.deltaforge</groupId>
    <artifactId>deltaforge-dist</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>deltaforge-dist-opt-postgres</artifactId>
  <packaging>pom</packaging>
  <description>lib/opt-postgres: what joins lib/core to reach PostgreSQL.</description>

  <properties>
    <layout.target>optional</layout.target>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-connect-postgres</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Only to be laid out first. -->
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-dist-core</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
