// SQLite's functions, as the library that loaded the extension provides them.
#pragma once

#include <sqlite3ext.h>

SQLITE_EXTENSION_INIT3
