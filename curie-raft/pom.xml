<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.curie</groupId>
    <artifactId>curie-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>curie-raft</artifactId>
  <description>Raft core</description>

  <dependencies>
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
