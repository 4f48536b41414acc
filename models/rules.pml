/* Macros that all models share. Each model declares its rules as an mtype. */
#ifndef REMOVED_RULE
#define REMOVED_RULE none
#endif
#define RULE(name) (REMOVED_RULE != name)

/* One indivisible step. */
#define STEP(guard, action) d_step { (guard) -> action; skip }
#define WHEN(condition, action) if :: (condition) -> action :: else fi
