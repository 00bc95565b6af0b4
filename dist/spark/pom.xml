<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.deltaforge</groupId>
    <artifactId>deltaforge-dist</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>deltaforge-dist-spark</artifactId>
  <packaging>pom</packaging>
  <description>lib/spark: what joins lib/core to run on Spark and to reach HDFS.</description>

  <properties>
    <layout.target>spark</layout.target>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-spark</artifactId>
      <version>${project.version}</version>
      <!-- Large, and only for SQL's collations and native TLS. -->
      <exclusions>
        <exclusion>
          <groupId>com.ibm.icu</groupId>
          <artifactId>icu4j</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-tcnative-boringssl-static</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-store-hdfs</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-spark-standalone</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-spark-shuffle</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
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
