<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.rangefence</groupId>
    <artifactId>rangefence</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>rangefence-gateway</artifactId>
  <description>The Redis protocol in front of the Java client.</description>

  <dependencies>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-server-common</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-redis</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-wire</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
