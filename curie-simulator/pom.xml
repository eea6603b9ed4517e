<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.curie</groupId>
    <artifactId>curie-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>curie-simulator</artifactId>
  <description>Seeded network, disk and clock for the production protocol code</description>

  <properties>
    <skipTests>${tests.skipSimulator}</skipTests>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-shard</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-client</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>curie-simulator</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
