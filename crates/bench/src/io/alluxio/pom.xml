<!-- Only a list of jars: `./dev bench io` has Maven copy them into target/alluxio. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>regrow</groupId>
  <artifactId>alluxio-jars</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <properties>
    <alluxio>2.9.4</alluxio>
  </properties>
  <dependencies>
    <dependency>
      <groupId>org.alluxio</groupId><artifactId>alluxio-core-server-master</artifactId><version>${alluxio}</version>
    </dependency>
    <dependency>
      <groupId>org.alluxio</groupId><artifactId>alluxio-core-server-worker</artifactId><version>${alluxio}</version>
    </dependency>
    <dependency>
      <groupId>org.alluxio</groupId><artifactId>alluxio-core-client-fs</artifactId><version>${alluxio}</version>
    </dependency>
    <dependency>
      <groupId>org.alluxio</groupId><artifactId>alluxio-underfs-local</artifactId><version>${alluxio}</version>
    </dependency>
  </dependencies>
</project>
