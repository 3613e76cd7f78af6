<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.firth</groupId>
    <artifactId>firth</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>firth-upgrade</artifactId>
  <description>Brings a store of an earlier release to today's format.</description>
  <dependencies>
    <dependency>
      <groupId>dev.firth</groupId>
      <artifactId>firth-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
