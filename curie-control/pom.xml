<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.curie</groupId>
    <artifactId>curie-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>curie-control</artifactId>
  <description>Epochs, placement and the coordination of sites</description>

  <dependencies>
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-crdt</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-multiraft</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
