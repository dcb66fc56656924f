/* A preloaded library that starts each GnuTLS session 512 records before its key expires.
   Both ends need it. At the end of a session it appends the number of records that were sent under
   the current key to the file $RECORD_COUNT_FILE. */
#include <dlfcn.h>
#include <endian.h>
#include <gnutls/gnutls.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

int gnutls_handshake(gnutls_session_t session) {
  int (*original)(gnutls_session_t) = dlsym(RTLD_NEXT, __func__);
  const int result = original(session);
  const uint64_t number = htobe64((1 << 24) - 512);
  if (result == 0) {
    gnutls_record_set_state(session, 0, (const unsigned char*)&number);
    gnutls_record_set_state(session, 1, (const unsigned char*)&number);
  }
  return result;
}

void gnutls_deinit(gnutls_session_t session) {
  void (*original)(gnutls_session_t) = dlsym(RTLD_NEXT, __func__);
  uint64_t number = 0;
  gnutls_record_get_state(session, 0, NULL, NULL, NULL, (unsigned char*)&number);
  FILE* file = fopen(getenv("RECORD_COUNT_FILE"), "a");
  fprintf(file, "%llu\n", (unsigned long long)be64toh(number));
  fclose(file);
  original(session);
}
