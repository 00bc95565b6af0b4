<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.deltaforge</groupId>
    <artifactId>deltaforge</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>deltaforge-dist</artifactId>
  <packaging>pom</packaging>
  <description>
    Lays the product out in dist/target/deltaforge. Each folder of lib/ is a module of its own, so
    that Maven resolves each class path apart, and one machine never downloads Spark or Hadoop.
  </description>

  <modules>
    <module>core</module>
    <module>jobs</module>
    <module>opt-s3</module>
    <module>opt-kafka</module>
    <module>opt-postgres</module>
    <module>opt-opensearch</module>
    <module>opt-iceberg</module>
    <module>opt-delta</module>
    <module>sql</module>
    <module>spark</module>
    <module>kubernetes</module>
    <module>shaded</module>
    <module>hdfs</module>
    <module>maven</module>
    <module>archive</module>
  </modules>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-antrun-plugin</artifactId>
          <version>3.2.0</version>
          <executions>
            <execution>
              <phase>package</phase>
              <goals>
                <goal>run</goal>
              </goals>
              <configuration>
                <target>
                  <ant antfile="../layout.xml" target="${layout.target}" inheritRefs="true"/>
                </target>
              </configuration>
            </execution>
          </executions>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>
</project>
