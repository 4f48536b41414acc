#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <pthread.h>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <cstdlib>
struct TraceRec{long t; long tag; long v;};
inline void TR(long tag,long v=0){
 static const bool on=getenv("TRACE"); if(!on)return;
 thread_local TraceRec* p=nullptr; thread_local long n=0; constexpr long N=1500000;
 if(!p){char b[99],nm[32]; pthread_getname_np(pthread_self(),nm,32); if(!strchr(getenv("TRACE"),nm[0])){p=(TraceRec*)1;n=N;return;} snprintf(b,99,"/dev/shm/tr-%s-%d",nm,gettid()); int f=open(b,O_RDWR|O_CREAT,0600); if(ftruncate(f,N*24)){} p=(TraceRec*)mmap(0,N*24,3,MAP_SHARED|MAP_POPULATE,f,0);}
 if(n<N)p[n++]={std::chrono::steady_clock::now().time_since_epoch().count(),tag,v};
}
#include <cstring>
#include <string>
#include <vector>
#include <sstream>
inline bool TOGGLE(char c){ static const auto v=[]{std::vector<std::string> r; std::istringstream s(getenv("TG")?getenv("TG"):"-"); for(std::string x;s>>x;)r.push_back(x); return r;}();
 return v[std::chrono::steady_clock::now().time_since_epoch().count()/400000000%v.size()].find(c)!=std::string::npos;}
