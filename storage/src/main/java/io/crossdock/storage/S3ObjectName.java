package io.crossdock.storage;

/** The bucket and key of an {@code s3://} URL. The key is not percent-encoded. */
record S3ObjectName(String bucket, String key) {
  static S3ObjectName parse(String location) {
    String[] parts = location.substring(location.indexOf("//") + 2).split("/", 2);
    return new S3ObjectName(parts[0], parts.length == 2 ? parts[1] : "");
  }

  @Override
  public String toString() {
    return S3BlobStore.SCHEME + bucket + "/" + key;
  }
}
