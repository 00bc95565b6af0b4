<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.deltaforge</groupId>
    <artifactId>deltaforge-dist</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>deltaforge-dist-shaded</artifactId>
  <description>
    lib/shaded: all of DeltaForge in one jar that can share a class path with a team's own Spark.
    It has no Spark and no Hadoop, and the libraries that they too may have are renamed.
  </description>

  <properties>
    <layout.target>shaded</layout.target>
    <shade>deltaforge.shaded</shade>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-dist-core</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
    </dependency>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-spark</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <exclusion>
          <groupId>org.apache.spark</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-store-hdfs</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <exclusion>
          <groupId>org.apache.hadoop</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <!-- Or the next build would shade the last one's result again. -->
          <forceCreation>true</forceCreation>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.1</version>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <artifactSet>
                <excludes>
                  <!-- Every Spark has these. Native code and logging cannot be renamed. -->
                  <exclude>com.github.luben:zstd-jni</exclude>
                  <exclude>*:lz4-java</exclude>
                  <exclude>org.xerial.snappy:*</exclude>
                  <exclude>io.netty:*</exclude>
                  <exclude>org.slf4j:slf4j-api</exclude>
                  <!-- Only annotations. -->
                  <exclude>com.google.code.findbugs:*</exclude>
                  <exclude>javax.annotation:*</exclude>
                  <exclude>org.apache.yetus:*</exclude>
                  <exclude>org.checkerframework:*</exclude>
                  <exclude>org.jetbrains:annotations</exclude>
                  <exclude>org.jspecify:*</exclude>
                </excludes>
              </artifactSet>
              <filters>
                <filter>
                  <artifact>*:*</artifact>
                  <excludes>
                    <exclude>module-info.class</exclude>
                    <exclude>META-INF/versions/**</exclude>
                    <exclude>META-INF/maven/**</exclude>
                    <exclude>META-INF/*.SF</exclude>
                    <exclude>META-INF/*.RSA</exclude>
                    <!-- Executors keep the cluster's logging. The start script names ours. -->
                    <exclude>META-INF/services/org.slf4j.*</exclude>
                  </excludes>
                </filter>
              </filters>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ServicesResourceTransformer"/>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ApacheNoticeResourceTransformer"/>
              </transformers>
              <!-- OwnSparkIT fails if a class that is not renamed is also in a release of Spark. -->
              <relocations>
                <relocation><pattern>com.fasterxml.</pattern><shadedPattern>${shade}.com.fasterxml.</shadedPattern></relocation>
                <relocation><pattern>com.google.</pattern><shadedPattern>${shade}.com.google.</shadedPattern></relocation>
                <relocation><pattern>com.github.benmanes.</pattern><shadedPattern>${shade}.com.github.benmanes.</shadedPattern></relocation>
                <relocation><pattern>com.dynatrace.</pattern><shadedPattern>${shade}.com.dynatrace.</shadedPattern></relocation>
                <relocation><pattern>io.airlift.</pattern><shadedPattern>${shade}.io.airlift.</shadedPattern></relocation>
                <relocation><pattern>io.micrometer.</pattern><shadedPattern>${shade}.io.micrometer.</shadedPattern></relocation>
                <relocation><pattern>io.prometheus.</pattern><shadedPattern>${shade}.io.prometheus.</shadedPattern></relocation>
                <relocation><pattern>jakarta.</pattern><shadedPattern>${shade}.jakarta.</shadedPattern></relocation>
                <relocation><pattern>org.apache.commons.io.</pattern><shadedPattern>${shade}.org.apache.commons.io.</shadedPattern></relocation>
                <relocation><pattern>org.apache.commons.pool.</pattern><shadedPattern>${shade}.org.apache.commons.pool.</shadedPattern></relocation>
                <relocation><pattern>org.apache.curator.</pattern><shadedPattern>${shade}.org.apache.curator.</shadedPattern></relocation>
                <relocation><pattern>org.apache.jute.</pattern><shadedPattern>${shade}.org.apache.jute.</shadedPattern></relocation>
                <relocation><pattern>org.apache.zookeeper.</pattern><shadedPattern>${shade}.org.apache.zookeeper.</shadedPattern></relocation>
                <relocation><pattern>org.apache.parquet.</pattern><shadedPattern>${shade}.org.apache.parquet.</shadedPattern></relocation>
                <relocation><pattern>shaded.parquet.</pattern><shadedPattern>${shade}.shaded.parquet.</shadedPattern></relocation>
                <relocation><pattern>org.eclipse.jetty.</pattern><shadedPattern>${shade}.org.eclipse.jetty.</shadedPattern></relocation>
                <relocation><pattern>org.HdrHistogram.</pattern><shadedPattern>${shade}.org.HdrHistogram.</shadedPattern></relocation>
                <relocation><pattern>org.locationtech.</pattern><shadedPattern>${shade}.org.locationtech.</shadedPattern></relocation>
                <relocation><pattern>org.objectweb.</pattern><shadedPattern>${shade}.org.objectweb.</shadedPattern></relocation>
              </relocations>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
