<?xml version="1.0" encoding="UTF-8"?>
<!-- Lets FrameworksIT resolve an application against this checkout, with nothing installed. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>frameworks</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <modules>
    <module>../../../..</module>
    <module>application</module>
  </modules>
</project>
