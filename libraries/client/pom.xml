<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.rangefence</groupId>
    <artifactId>rangefence</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>rangefence-client</artifactId>
  <description>The Java client.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <!-- Otherwise each + is linked at its first use, and a full heap at that moment breaks it for good. -->
    <string.concat>inline</string.concat>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-wire</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-wire</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- In a JVM whose classes Lincheck has rewritten, the common pool can run no more tasks. -->
          <reuseForks>false</reuseForks>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
