<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.curie</groupId>
    <artifactId>curie-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>curie-replication</artifactId>
  <description>Partition state machine, epochs, stream, catch-up, placement and request routing</description>

  <dependencies>
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-raft</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
