<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.rangefence</groupId>
    <artifactId>rangefence</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>rangefence-simulation</artifactId>
  <description>The seeded simulation of the shipped protocol classes.</description>

  <properties>
    <!-- Each takes a minute of CPU or more. -->
    <test.long>
      **/ColdKeysTest, **/DatabaseDisastersTest, **/DiskDisastersTest, **/FanOutTest,
      **/FrontedTablesTest, **/FullHeapTest, **/HotKeysTest, **/LateWritesTest, **/LoadsTest, **/OverloadTrialTest,
      **/PlantedBugsTest, **/SimulationTest, **/SnapshotStoriesTest, **/SteadyStateTest,
      **/KilledWritersTest, **/WriteStoriesTest
    </test.long>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-loader</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-tools</artifactId>
      <!-- A replay prints the nodes' logs itself, by simulated time. -->
      <exclusions>
        <exclusion>
          <groupId>org.slf4j</groupId>
          <artifactId>slf4j-jdk-platform-logging</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-wire</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-raft</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-storage-client</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>dev.rangefence</groupId>
      <artifactId>rangefence-storage-node</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>com.google.jimfs</groupId>
      <artifactId>jimfs</artifactId>
      <version>1.3.2</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- For bin/simulate. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.9.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputFile>${project.build.directory}/classpath</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
