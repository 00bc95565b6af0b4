<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.deltaforge</groupId>
    <artifactId>deltaforge</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>deltaforge-engine</artifactId>
  <description>The planner, the operators, the run and its audit.</description>

  <dependencies>
    <dependency>
      <groupId>dev.deltaforge</groupId>
      <artifactId>deltaforge-store</artifactId>
    </dependency>
  </dependencies>
</project>
