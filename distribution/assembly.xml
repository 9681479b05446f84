<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0"
          xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
          xsi:schemaLocation="http://maven.apache.org/ASSEMBLY/2.2.0 https://maven.apache.org/xsd/assembly-2.2.0.xsd">
  <id>bin</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <componentDescriptors>
    <componentDescriptor>product.xml</componentDescriptor>
  </componentDescriptors>
  <fileSets>
    <fileSet>
      <directory>${project.basedir}/../testing/workloads</directory>
      <outputDirectory>workloads</outputDirectory>
    </fileSet>
  </fileSets>
  <files>
    <file>
      <source>${project.basedir}/../connectors/flink/target/tablelog-flink.jar</source>
      <outputDirectory>connectors</outputDirectory>
    </file>
    <file>
      <source>${project.basedir}/../connectors/spark/target/tablelog-spark.jar</source>
      <outputDirectory>connectors</outputDirectory>
    </file>
    <file>
      <source>${project.basedir}/../connectors/kafka-connect/target/tablelog-kafka-connect.jar</source>
      <outputDirectory>connectors</outputDirectory>
    </file>
  </files>
</assembly>
