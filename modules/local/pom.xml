<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.firth</groupId>
    <artifactId>firth</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>firth-local</artifactId>
  <description>A cluster of child processes on this machine.</description>
  <dependencies>
    <dependency>
      <groupId>dev.firth</groupId>
      <artifactId>firth-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.firth</groupId>
      <artifactId>firth-client</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
  <build>
    <resources>
      <resource>
        <directory>../../bin</directory>
        <includes>
          <include>jvm.options</include>
        </includes>
        <targetPath>dev/firth/local</targetPath>
      </resource>
    </resources>
  </build>
</project>
