// The native method of BarcodeServer.java.

#include <jni.h>

#include "services/barcodes/barcode.h"

JNIEXPORT jint JNICALL Java_BarcodeServer_encodeBarcode(JNIEnv* environment, jclass, jstring text) {
  const char* bytes = (*environment)->GetStringUTFChars(environment, text, NULL);
  if (bytes == NULL) return 0;
  const uint32_t code = encode_barcode(bytes, strlen(bytes));
  (*environment)->ReleaseStringUTFChars(environment, text, bytes);
  return (jint)code;
}
