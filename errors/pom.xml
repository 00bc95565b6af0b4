<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.deltaforge</groupId>
    <artifactId>deltaforge</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>deltaforge-errors</artifactId>
  <description>The exceptions and error codes that all other modules share.</description>
</project>
