<?xml version="1.0" encoding="UTF-8"?>
<!-- What a deployment needs. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>archive</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <componentDescriptors>
    <componentDescriptor>../distribution/contents.xml</componentDescriptor>
  </componentDescriptors>
  <files>
    <file>
      <source>${project.build.directory}/notices/archive.txt</source>
      <destName>THIRD-PARTY.txt</destName>
    </file>
  </files>
</assembly>
