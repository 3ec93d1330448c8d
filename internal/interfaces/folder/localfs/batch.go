package localfs

import "sync"

// RunBatch calls write concurrently for each index below count. waitForBatch blocks until every call has
// reached it or has returned, and at most workerCount calls are before that point at once.
//
// New files share blocks of their directory and of the inode table, or a journal commit. If no fsync
// starts before all files are written, the first one flushes those for the whole batch.
func RunBatch(count, workerCount int, write func(index int, waitForBatch func())) {
	var writing, running sync.WaitGroup
	semaphore := make(chan struct{}, workerCount)
	writing.Add(count)
	for index := range count {
		running.Go(func() {
			semaphore <- struct{}{}
			finishWriting := sync.OnceFunc(func() {
				<-semaphore
				writing.Done()
			})
			defer finishWriting()
			write(index, func() {
				finishWriting()
				writing.Wait()
			})
		})
	}
	running.Wait()
}
