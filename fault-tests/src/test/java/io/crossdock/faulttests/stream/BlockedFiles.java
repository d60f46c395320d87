package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Replaces files by links to a named pipe, so that opening one blocks until {@link #close}. */
public final class BlockedFiles implements AutoCloseable {
  private final Path backupDirectory;
  private final Path pipe;
  private int fileCount;

  /** {@code backupDirectory} keeps the content of the files, also after {@link #close}. */
  public BlockedFiles(Path backupDirectory) throws IOException, InterruptedException {
    this.backupDirectory = backupDirectory;
    pipe = backupDirectory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
  }

  public void blockFile(Path file) throws IOException {
    Files.move(file, backupDirectory.resolve(fileCount + ".content"));
    Files.createSymbolicLink(
        file, Files.createSymbolicLink(backupDirectory.resolve(fileCount + ".target"), pipe));
    fileCount++;
  }

  /** The blocked calls open the empty pipe, and later ones the content. */
  @Override
  public void close() throws IOException {
    for (int i = 0; i < fileCount; i++) {
      Files.move(
          backupDirectory.resolve(i + ".content"),
          backupDirectory.resolve(i + ".target"),
          StandardCopyOption.ATOMIC_MOVE);
    }
    new RandomAccessFile(pipe.toFile(), "rw").close();
  }
}
