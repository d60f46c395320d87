package io.crossdock.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Passes each call with one location to another store. */
abstract class ForwardingBlobStore implements BlobStore {
  abstract BlobStore selectStore(String location);

  @Override
  public BlobReader openReader(String location, long contentVersion) throws IOException {
    return selectStore(location).openReader(location, contentVersion);
  }

  @Override
  public BlobWriter createWriter(String location) throws IOException {
    return selectStore(location).createWriter(location);
  }

  @Override
  public BlobWriter createReplacingWriter(String location) throws IOException {
    return selectStore(location).createReplacingWriter(location);
  }

  @Override
  public List<BlobInfo> list(String directory) throws IOException {
    return selectStore(directory).list(directory);
  }

  @Override
  public List<BlobInfo> listFirstObjects(String directory, int minCount) throws IOException {
    return selectStore(directory).listFirstObjects(directory, minCount);
  }

  @Override
  public List<BlobInfo> listByPrefix(String directory, String namePrefix) throws IOException {
    return selectStore(directory).listByPrefix(directory, namePrefix);
  }

  @Override
  public Optional<BlobInfo> findInfo(String location) throws IOException {
    return selectStore(location).findInfo(location);
  }

  @Override
  public void delete(String location) throws IOException {
    selectStore(location).delete(location);
  }

  @Override
  public void deleteOldVersions(String location) throws IOException {
    selectStore(location).deleteOldVersions(location);
  }

  @Override
  public void deletePermanently(String location) throws IOException {
    selectStore(location).deletePermanently(location);
  }

  @Override
  public void deleteRetainedVersions(String location) throws IOException {
    selectStore(location).deleteRetainedVersions(location);
  }

  @Override
  public void deleteDirectory(String directory) throws IOException {
    selectStore(directory).deleteDirectory(directory);
  }

  @Override
  public void abortUploads(String directory) throws IOException {
    selectStore(directory).abortUploads(directory);
  }

  @Override
  public List<String> listTemporaryFiles(String directory) throws IOException {
    return selectStore(directory).listTemporaryFiles(directory);
  }

  @Override
  public void abortUpload(String location, String uploadId) throws IOException {
    selectStore(location).abortUpload(location, uploadId);
  }

  @Override
  public byte[] readAll(String location) throws IOException {
    return selectStore(location).readAll(location);
  }
}
