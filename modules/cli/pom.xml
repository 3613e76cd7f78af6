<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.firth</groupId>
    <artifactId>firth</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>firth-cli</artifactId>
  <description>The firth command.</description>
  <dependencies>
    <dependency>
      <groupId>dev.firth</groupId>
      <artifactId>firth-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.firth</groupId>
      <artifactId>firth-standin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.firth</groupId>
      <artifactId>firth-importer</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.firth</groupId>
      <artifactId>firth-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
