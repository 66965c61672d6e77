<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.rangefence</groupId>
    <artifactId>rangefence</artifactId>
    <version>0.3.0</version>
  </parent>

  <artifactId>rangefence-model</artifactId>
  <description>The Spin models. They need no other module, so they are searched while the first one compiles.</description>
</project>
