<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.curie</groupId>
    <artifactId>curie-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>curie-protocol</artifactId>
  <description>Data types and wire format shared by clients and servers</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <!-- Builds the annotation processor before the modules that run it. -->
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-codegen</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
