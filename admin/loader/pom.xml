<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.rangefence</groupId>
    <artifactId>rangefence</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>rangefence-loader</artifactId>
  <description>Loads keys into a closed cluster, checks them, and opens it.</description>

  <dependencies>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-control</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-storage-client</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-codec</groupId>
      <artifactId>commons-codec</artifactId>
      <version>1.19.0</version>
    </dependency>
  </dependencies>
</project>
