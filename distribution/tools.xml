<?xml version="1.0" encoding="UTF-8"?>
<!-- A whole installation that also has bench and verify. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>tools</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <componentDescriptors>
    <componentDescriptor>../distribution/contents.xml</componentDescriptor>
  </componentDescriptors>
  <files>
    <file>
      <source>${project.build.directory}/notices/tools.txt</source>
      <destName>THIRD-PARTY.txt</destName>
    </file>
  </files>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <scope>provided</scope>
    </dependencySet>
  </dependencySets>
</assembly>
