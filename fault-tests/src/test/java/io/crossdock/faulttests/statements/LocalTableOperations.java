package io.crossdock.faulttests.statements;

import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.Files;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;

/** An Iceberg table in a local directory, with the file names of a Hadoop catalog. */
final class LocalTableOperations implements TableOperations {
  private TableMetadata metadata;
  private int version;

  LocalTableOperations(Path directory, Schema schema, int formatVersion) {
    metadata =
        TableMetadata.newTableMetadata(
            schema,
            PartitionSpec.unpartitioned(),
            directory.toString(),
            Map.of("format-version", Integer.toString(formatVersion)));
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata updated) {
    String location = metadataFileLocation("v" + ++version + ".metadata.json");
    TableMetadataParser.write(updated, Files.localOutput(location));
    metadata = TableMetadataParser.read(Files.localInput(location));
  }

  @Override
  public FileIO io() {
    return new LocalFileIo();
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return metadata.location() + "/metadata/" + fileName;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(metadata.location(), Map.of());
  }

  static final class LocalFileIo implements FileIO {
    private static final long serialVersionUID = 1;

    @Override
    public InputFile newInputFile(String path) {
      return Files.localInput(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
      return Files.localOutput(path);
    }

    @Override
    public void deleteFile(String path) {
      throw new UnsupportedOperationException("no test deletes " + path);
    }
  }
}
